package io.shardgate.backup.store;

import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Named objects, each of which is absent or whole. Names are paths with {@code /}. Methods block and are thread-safe. */
public interface ObjectStore {
    /** Opens stores by their URL. It may block. */
    interface Factory {
        ObjectStore openStore(String url) throws IOException;
    }

    /** Creates a top-level directory, if the store has directories. */
    default void createDirectory(String name) throws IOException {}

    /** The object is durable when the call returns. It fails without its top-level directory, as on an unmounted file system. */
    void putObject(String name, byte[] content) throws IOException;

    byte @Nullable [] findObject(String name) throws IOException;

    /** Returns the sorted names within {@code directory} that are above {@code afterName} and below {@code beforeName}. */
    List<String> listObjects(String directory, String afterName, String beforeName) throws IOException;

    /** Returns whether {@code directory} has each of {@code names}, of which there is at least one. */
    default boolean hasAllObjects(String directory, List<String> names) throws IOException {
        String firstName = Collections.min(names);
        String afterName = firstName.substring(0, firstName.length() - 1);
        return Set.copyOf(listObjects(directory, afterName, Collections.max(names) + "~"))
                .containsAll(names);
    }

    /** Does nothing if the object is absent. */
    void deleteObject(String name) throws IOException;

    /** Deletes what {@link #listObjects} returns, and what interrupted writes of such names have left. */
    default void deleteObjects(String directory, String afterName, String beforeName) throws IOException {
        for (String name : listObjects(directory, afterName, beforeName)) {
            deleteObject(directory + "/" + name);
        }
    }
}
