package io.shardgate.coordinator.zookeeper;

import io.shardgate.core.codec.RecordCodec;
import io.shardgate.core.codec.Tag;
import io.shardgate.core.topology.CoordinatorAddresses;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One version of the embedded ZooKeeper's member list. Only servers with an equal list connect to each other, and none
 * returns to an earlier version, so at most one version has a quorum.
 *
 * @param foundingAddresses the members of version 0. They tell a restored copy from its original
 * @param metadataId see {@link MemberHistory}; 0 in version 0. It tells rebuilt coordinators from the lost ones
 * @param positions the members; a ZooKeeper server ID is the index plus 1
 */
record Ensemble(
        @Tag(1) List<String> foundingAddresses,
        @Tag(2) long metadataId,
        @Tag(3) long version,
        @Tag(4) List<Position> positions,
        @Tag(5) List<String> retiredAddresses) {
    static final RecordCodec<Ensemble> CODEC = new RecordCodec<>(Ensemble.class);

    /** Keeps the list within the size limit of a handshake. */
    private static final int MAX_RETIRED_COUNT = 32;

    /** {@code joinId} is the random number of the empty process that took the position, or 0 for a founding member. */
    record Position(@Tag(1) String address, @Tag(2) long joinId) {}

    static Ensemble createInitial(List<String> addresses) {
        return new Ensemble(
                addresses,
                0,
                0,
                addresses.stream().map(address -> new Position(address, 0)).toList(),
                List.of());
    }

    Ensemble replaceMember(String oldAddress, Position successor, long currentMetadataId) {
        List<Position> newPositions = new ArrayList<>(positions);
        newPositions.set(listAddresses().indexOf(oldAddress), successor);
        List<String> retired = new ArrayList<>(retiredAddresses);
        retired.add(oldAddress);
        retired.remove(successor.address());
        if (retired.size() > MAX_RETIRED_COUNT) {
            // Unchanged command lines still name the founding addresses.
            retired.stream()
                    .filter(address -> !foundingAddresses.contains(address))
                    .findFirst()
                    .ifPresent(retired::remove);
        }
        return new Ensemble(foundingAddresses, currentMetadataId, version + 1, newPositions, retired);
    }

    List<String> listAddresses() {
        return positions.stream().map(Position::address).toList();
    }

    @Nullable
    Position findPosition(String address) {
        int index = listAddresses().indexOf(address);
        return index < 0 ? null : positions.get(index);
    }

    int getQuorumSize() {
        return positions.size() / 2 + 1;
    }

    boolean hasSameOrigin(Ensemble other) {
        return foundingAddresses.equals(other.foundingAddresses);
    }

    boolean isLaterVersionOf(Ensemble other) {
        return hasSameOrigin(other) && version > other.version;
    }

    CoordinatorAddresses toAddresses(boolean isConfirmed) {
        return new CoordinatorAddresses(listAddresses(), retiredAddresses, isConfirmed);
    }

    /** Returns a text that differs between any two lists, and that every release must compute alike. */
    String formatIdentity() {
        return String.join(",", foundingAddresses) + "/" + metadataId + "/" + version;
    }
}
