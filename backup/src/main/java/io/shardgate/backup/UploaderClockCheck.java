package io.shardgate.backup;

import io.shardgate.backup.format.ArchivedWrite;
import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.PointName;
import io.shardgate.backup.format.RestorePoint;
import io.shardgate.backup.format.RestorePoint.ShardChain;
import io.shardgate.backup.format.SegmentName;
import java.io.IOException;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * In release 0.3.0, the coordinator's clock alone dated a point, and the uploader's alone a write. Either may be wrong, so a time
 * is decided only if both put each write on the same side of it. Methods throw an IOException otherwise.
 */
public final class UploaderClockCheck {
    /** Synchronized clocks and the delay of a commit notice stay far below this. */
    private static final long TOLERANCE_MILLIS = 1_000;

    private final PointName baseName;
    private final Instant time;
    private final boolean isNeeded;

    /** {@code baseName} was selected for {@code time} by the times of {@code names}. The exact time of a point needs no clock. */
    public UploaderClockCheck(List<PointName> names, PointName baseName, RestorePoint basePoint, Instant time) {
        this.baseName = baseName;
        this.time = time;
        this.isNeeded = basePoint.retention() == null
                && names.stream().noneMatch(name -> name.getTime().equals(time));
    }

    /** Checks the last write of {@code chain}, which is one of the base point, and the first write after it. */
    public void checkChainEnd(ClusterArchive archive, ShardChain chain) throws IOException {
        if (!isNeeded) {
            return;
        }
        List<SegmentName> segments = new ChainReader(archive, chain).listSegments(0);
        Optional<SegmentName> lastSegment = segments.stream()
                .filter(segment -> chain.findKeptSequence(segment.previousSequence() + 1) > segment.previousSequence())
                .filter(segment -> segment.previousSequence() < chain.sequence())
                .max(Comparator.comparingLong(segment -> Math.min(segment.lastSequence(), chain.sequence())));
        Optional<SegmentName> nextSegment = segments.stream()
                .filter(segment -> segment.lastSequence() > chain.sequence())
                .min(Comparator.comparingLong(SegmentName::previousSequence));
        for (ArchivedWrite write : readWrites(archive, lastSegment)) {
            if (write.sequence() <= chain.sequence()) {
                checkEarlierWrite(write);
            }
        }
        for (ArchivedWrite write : readWrites(archive, nextSegment.filter(_ -> baseName.isConsistent()))) {
            if (write.sequence() > chain.sequence() && write.timeMillis() < baseName.timeMillis() - TOLERANCE_MILLIS) {
                throw createRefusal(write, "after point=" + baseName.formatName());
            }
        }
    }

    /** The points date {@code write} before the time. */
    public void checkEarlierWrite(ArchivedWrite write) throws IOException {
        if (isNeeded && write.timeMillis() > time.toEpochMilli() + TOLERANCE_MILLIS) {
            throw createRefusal(write, "before that time");
        }
    }

    /** The points date {@code write} after the time. */
    public void checkLaterWrite(ArchivedWrite write) throws IOException {
        if (isNeeded && write.timeMillis() < time.toEpochMilli() - TOLERANCE_MILLIS) {
            throw createRefusal(write, "after that time");
        }
    }

    private static List<ArchivedWrite> readWrites(ClusterArchive archive, Optional<SegmentName> segment)
            throws IOException {
        return segment.isPresent() ? archive.readSegment(segment.get()) : List.of();
    }

    private IOException createRefusal(ArchivedWrite write, String pointVerdict) {
        return new IOException("the archive of release 0.3.0 cannot decide time=" + time + ": a member's clock dates"
                + " the write with sequence=" + write.sequence() + " at " + Instant.ofEpochMilli(write.timeMillis())
                + ", and the coordinator's clock " + pointVerdict + ". Find the point with 'changes', and give its"
                + " exact time, such as " + baseName.getTime());
    }
}
