package io.shardgate.disk.store;

import io.shardgate.core.disk.StoreId;
import io.shardgate.core.file.DurableFiles;
import io.shardgate.core.message.TransferMessage.CheckpointFile;
import io.shardgate.disk.file.DirectIo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Optional;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.StringAppendOperator;

/** A stopped node's store is whole if it has each table file of its manifest, with the recorded size. No file of it is changed. */
public final class StoreInspector {
    private StoreInspector() {}

    /** {@code storesDirectory} has a revision of {@code storeId}. The result names no path outside that store. */
    public static Optional<String> findDefect(Path storesDirectory, StoreId storeId) throws IOException {
        String prefix = StoreCatalog.formatNamePrefix(storeId);
        Path store = DurableFiles.listDirectory(storesDirectory).stream()
                .filter(path -> getName(path).matches(prefix + "[0-9]{1,18}"))
                .max(Comparator.comparingLong(path -> Long.parseLong(
                        getName(path), prefix.length(), getName(path).length(), 10)))
                .orElseThrow();
        NativeLibrary.loadLibrary();
        Path view = Files.createTempDirectory("shardgate-inspect");
        try {
            createView(store, view);
            try (StringAppendOperator mergeOperator = new StringAppendOperator("");
                    Options options =
                            new Options().setMergeOperator(mergeOperator).setMaxFileOpeningThreads(1);
                    RocksDB database = RocksDB.openReadOnly(options, view.toString())) {
                for (CheckpointFile file : LiveFiles.listTableFiles(database)) {
                    if (Files.size(store.resolve(file.name())) != file.byteCount()) {
                        return Optional.of(file.name() + " does not have size=" + file.byteCount());
                    }
                }
                return Optional.empty();
            }
        } catch (DamagedFileException e) {
            return Optional.of(String.valueOf(e.getMessage()).replace(store + "/", ""));
        } catch (RocksDBException e) {
            Optional<String> tableName = RocksErrors.listTableNames(e).stream().findFirst();
            if (tableName.isEmpty() && !RocksErrors.isCorruption(e)) {
                throw RocksErrors.convertException(e, "inspect", store);
            }
            return Optional.of(tableName.orElse("the manifest or a table file") + " is missing or damaged");
        } finally {
            for (Path path : DurableFiles.listDirectory(view)) {
                Files.delete(path);
            }
            Files.delete(view);
        }
    }

    /** RocksDB must not read a torn last record of the manifest, so it gets a copy without it, and links to the table files. */
    private static void createView(Path store, Path view) throws IOException {
        FileVerifier verifier = new FileVerifier(new DirectIo(false));
        Path manifest = verifier.findManifest(store);
        byte[] content = verifier.readFile(manifest);
        Files.write(
                view.resolve(getName(manifest)),
                Arrays.copyOf(content, new ManifestRecords(manifest, content).findValidEnd()));
        for (Path path : DurableFiles.listDirectory(store)) {
            if (getName(path).equals(FileVerifier.CURRENT_FILE_NAME)
                    || getName(path).endsWith(FileVerifier.TABLE_SUFFIX)) {
                Files.createSymbolicLink(view.resolve(getName(path)), path.toAbsolutePath());
            }
        }
    }

    private static String getName(Path path) {
        return String.valueOf(path.getFileName());
    }
}
