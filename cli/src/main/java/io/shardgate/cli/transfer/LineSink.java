package io.shardgate.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.shardgate.cli.text.CliException;
import io.shardgate.cli.text.JsonText;
import io.shardgate.commands.keyspace.KeyChange;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Writes changes as JSON Lines. A resumed file has exactly the lines from before the saved position. */
final class LineSink implements KeySink, AutoCloseable {
    private static final int BUFFER_BYTES = 256 << 10;

    private final OutputStream output;
    private final @Nullable FileChannel file;
    private final Consumer<KeyChange> lineListener;
    private final Predicate<byte[]> keyFilter;
    private byte @Nullable [] lastKey;

    LineSink(
            OutputStream output,
            @Nullable FileChannel file,
            Predicate<byte[]> keyFilter,
            Consumer<KeyChange> lineListener) {
        this.keyFilter = keyFilter;
        this.output = new BufferedOutputStream(output, BUFFER_BYTES);
        this.file = file;
        this.lineListener = lineListener;
    }

    /** {@link #resumeFile} must follow. */
    static LineSink openFile(Path path, Predicate<byte[]> keyFilter, Consumer<KeyChange> lineListener)
            throws IOException {
        FileChannel channel = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (channel.tryLock() == null) {
            channel.close();
            throw new CliException("the same command is already running, and writes file=" + path);
        }
        return new LineSink(Channels.newOutputStream(channel), channel, keyFilter, lineListener);
    }

    /** Truncates the file to the saved position, and returns that. Returns null, and empties the file, if the run cannot resume. */
    ProgressFile.@Nullable Progress resumeFile(ProgressFile progressFile, boolean isRestarting) throws IOException {
        FileChannel channel = requireNonNull(file);
        ProgressFile.Progress saved = isRestarting ? null : progressFile.readProgress();
        if (saved == null || saved.outputBytes() > channel.size()) {
            saved = null;
            progressFile.deleteFile();
        }
        long outputBytes = saved == null ? 0 : saved.outputBytes();
        channel.truncate(outputBytes).position(outputBytes);
        return saved;
    }

    /** A key that was deleted during an export needs a line only if its first parts are in the file. */
    @Override
    public void acceptChange(KeyChange change, long lineNumber) throws IOException {
        if (keyFilter.test(change.key())
                && (!(change instanceof KeyChange.Deletion) || Arrays.equals(change.key(), lastKey))) {
            output.write(JsonText.formatLine(KeyJson.formatChange(change)).getBytes(UTF_8));
            output.write('\n');
            lastKey = change.key();
            lineListener.accept(change);
        }
    }

    @Override
    public long flushChanges() throws IOException {
        output.flush();
        if (file == null) {
            return 0;
        }
        file.force(false);
        return file.position();
    }

    @Override
    public void close() throws IOException {
        output.close();
    }
}
