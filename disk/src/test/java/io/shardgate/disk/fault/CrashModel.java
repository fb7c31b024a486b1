package io.shardgate.disk.fault;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shardgate.core.file.DurableFiles;
import io.shardgate.disk.fault.FileInterceptor.Event;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Derives from a trace the states in which a power loss may leave a directory tree. A change of directories is atomic,
 * and durable once each of them was synced. Until then it may be lost, unless a later change of the same entry is kept.
 */
final class CrashModel {
    private static final int O_TRUNC = 0x200;

    /** A file, or a directory if {@code history} is null. */
    private static final class Inode {
        final FileHistory history;
        final Map<String, Inode> children = new HashMap<>();

        /** The changes that wait for a sync of this inode. */
        final List<EntryChange> unsyncedChanges = new ArrayList<>();

        Inode(FileHistory history) {
            this.history = history;
        }
    }

    private record Entry(Inode directory, String name) {
        Inode findInode() {
            return directory.children.get(name);
        }
    }

    /** A null inode in {@code inodesByEntry} removes the entry. */
    private static final class EntryChange {
        final Map<Entry, Inode> inodesByEntry = new HashMap<>();
        final Set<Inode> unsyncedDirectories = new HashSet<>();
        int eventIndex;
        int syncIndex = Integer.MAX_VALUE;
    }

    private final Path root;
    private final Map<Long, Inode> inodesByNumber = new HashMap<>();
    private final Map<Entry, Inode> initialEntries = new HashMap<>();
    private final List<EntryChange> changes = new ArrayList<>();
    private final Inode rootInode;
    private int eventCount;

    /** The present content of {@code root} counts as durable. */
    CrashModel(Path root) throws IOException {
        this.root = root;
        rootInode = loadInode(root);
    }

    int getEventCount() {
        return eventCount;
    }

    void addEvent(Event event) {
        Inode inode = inodesByNumber.get(event.inode());
        switch (event.kind()) {
            case OPEN -> addOpen(event);
            case MKDIR -> addInode(event, new Inode(null));
            case WRITE -> inode.history.addWrite(eventCount, event.argument(), event.data());
            case TRUNCATE -> inode.history.addTruncation(eventCount, event.argument());
            case SYNC -> addSync(event, inode);
            case UNLINK -> setEntry(addChange(), findEntry(event.path()), null);
            case LINK, RENAME -> {
                EntryChange change = addChange();
                Entry source = findEntry(event.path());
                setEntry(change, findEntry(new String(event.data(), UTF_8)), source.findInode());
                if (event.kind() == FileInterceptor.CallKind.RENAME) {
                    setEntry(change, source, null);
                }
            }
            default -> throw new IllegalArgumentException("kind=" + event.kind() + " changes nothing");
        }
        eventCount++;
    }

    /** Creates the tree after {@code crashIndex} events. {@code isPersisted} decides for each unsynced change. */
    void writeImage(int crashIndex, BooleanSupplier isPersisted, Path outputDirectory) throws IOException {
        Map<Entry, Inode> changedEntries = new HashMap<>();
        for (EntryChange change : changes.reversed()) {
            if (change.eventIndex < crashIndex
                    && (change.syncIndex < crashIndex
                            || change.inodesByEntry.keySet().stream().anyMatch(changedEntries::containsKey)
                            || isPersisted.getAsBoolean())) {
                change.inodesByEntry.forEach((entry, inode) -> {
                    if (!changedEntries.containsKey(entry)) {
                        changedEntries.put(entry, inode);
                    }
                });
            }
        }
        Map<Entry, Inode> entries = new HashMap<>(initialEntries);
        entries.putAll(changedEntries);
        entries.values().removeIf(Objects::isNull);
        new ImageWriter(entries, crashIndex, isPersisted, new HashMap<>()).writeInode(rootInode, outputDirectory);
    }

    private record ImageWriter(
            Map<Entry, Inode> entries, int crashIndex, BooleanSupplier isPersisted, Map<Inode, Path> writtenPaths) {
        void writeInode(Inode inode, Path path) throws IOException {
            Path otherPath = writtenPaths.putIfAbsent(inode, path);
            if (otherPath != null) {
                Files.createLink(path, otherPath);
            } else if (inode.history != null) {
                Files.write(path, inode.history.createContent(crashIndex, isPersisted));
            } else {
                Files.createDirectory(path);
                List<Entry> children = entries.keySet().stream()
                        .filter(entry -> entry.directory().equals(inode))
                        .sorted(Comparator.comparing(Entry::name))
                        .toList();
                for (Entry child : children) {
                    writeInode(entries.get(child), path.resolve(child.name()));
                }
            }
        }
    }

    private void addOpen(Event event) {
        Entry entry = findEntry(event.path());
        if (entry.findInode() == null) {
            addInode(event, new Inode(new FileHistory(new byte[0])));
            // RocksDB relies on a new manifest's sync to make its name durable, which ext4, XFS and Btrfs do.
            if (entry.name().startsWith("MANIFEST-")) {
                entry.findInode().unsyncedChanges.add(changes.getLast());
            }
        } else if ((event.argument() & O_TRUNC) != 0) {
            entry.findInode().history.addTruncation(eventCount, 0);
        }
    }

    private void addSync(Event event, Inode inode) {
        boolean isFile = inode.history != null;
        if (!event.isSuccessful()) {
            boolean isDirect = event.argument() != 0;
            if (isFile && !isDirect) {
                inode.history.addFailedWriteback();
            }
            return;
        }
        if (isFile) {
            inode.history.addSync(eventCount);
        }
        for (EntryChange change : inode.unsyncedChanges) {
            change.unsyncedDirectories.remove(inode);
            if (isFile || change.unsyncedDirectories.isEmpty()) {
                change.syncIndex = Math.min(change.syncIndex, eventCount);
            }
        }
        inode.unsyncedChanges.clear();
    }

    private void addInode(Event event, Inode inode) {
        inodesByNumber.put(event.inode(), inode);
        setEntry(addChange(), findEntry(event.path()), inode);
    }

    private EntryChange addChange() {
        EntryChange change = new EntryChange();
        change.eventIndex = eventCount;
        changes.add(change);
        return change;
    }

    private static void setEntry(EntryChange change, Entry entry, Inode inode) {
        entry.directory().children.put(entry.name(), inode);
        entry.directory().unsyncedChanges.add(change);
        change.unsyncedDirectories.add(entry.directory());
        change.inodesByEntry.put(entry, inode);
    }

    private Entry findEntry(String path) {
        Entry entry = null;
        for (Path name : root.relativize(Path.of(path))) {
            entry = new Entry(entry == null ? rootInode : entry.findInode(), name.toString());
        }
        return entry;
    }

    private Inode loadInode(Path path) throws IOException {
        long number = (long) Files.getAttribute(path, "unix:ino");
        if (Files.isDirectory(path)) {
            Inode directory = new Inode(null);
            inodesByNumber.put(number, directory);
            for (Path childPath : DurableFiles.listDirectory(path)) {
                Entry entry = new Entry(directory, childPath.getFileName().toString());
                directory.children.put(entry.name(), loadInode(childPath));
                initialEntries.put(entry, entry.findInode());
            }
        } else {
            inodesByNumber.putIfAbsent(number, new Inode(new FileHistory(Files.readAllBytes(path))));
        }
        return inodesByNumber.get(number);
    }
}
