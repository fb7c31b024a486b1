package io.shardgate.cli.transfer;

import io.shardgate.commands.keyspace.KeyChange;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The keys of JSON Lines. An invalid line is reported by its number, and affects no other line. */
final class FileSource implements KeySource, AutoCloseable {
    private final Path path;
    private final boolean isRegularFile;
    private final FileInputStream input;
    private final TransferReport report;

    /** The name {@code -} stands for the standard input. */
    FileSource(String name, TransferReport report) throws IOException {
        this.report = report;
        path = Path.of(name);
        isRegularFile = !name.equals("-") && Files.isRegularFile(path);
        input = name.equals("-") ? new FileInputStream(FileDescriptor.in) : new FileInputStream(name);
    }

    @Override
    public @Nullable String readIdentity() throws IOException {
        if (!isRegularFile) {
            return null;
        }
        Map<String, Object> attributes = Files.readAttributes(path, "unix:size,ctime,ino");
        return path.toRealPath() + " " + new TreeMap<>(attributes);
    }

    @Override
    public double estimateProgress() throws IOException {
        return isRegularFile
                ? input.getChannel().position()
                        / Math.max(1.0, (double) input.getChannel().size())
                : -1;
    }

    @Override
    public void readKeys(Position start, Listener listener) throws IOException {
        LineReader lines = new LineReader(input, start.offset());
        for (long lineNumber = start.itemCount() + 1; readLine(lines, lineNumber); lineNumber++) {
            KeyChange change = null;
            try {
                change = KeyParser.parseLine(lines.getLine(), lines.getLineLength());
            } catch (IllegalArgumentException e) {
                report.addProblem(lineNumber, null, String.valueOf(e.getMessage()));
            }
            if (change != null) {
                listener.acceptChange(change, lineNumber);
            }
            listener.acceptPosition(new Position(lines.getOffset(), lineNumber));
        }
    }

    @Override
    public void close() throws IOException {
        input.close();
    }

    private boolean readLine(LineReader lines, long lineNumber) throws IOException {
        try {
            return lines.readLine();
        } catch (IOException e) {
            throw new IOException("cannot read file=" + path + " from line " + lineNumber + " on: " + e, e);
        }
    }
}
