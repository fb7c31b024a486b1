package io.shardgate.core.topology;

import io.shardgate.core.codec.Tag;
import java.util.List;

/**
 * What a coordinator announces about its ensemble when a connection opens.
 *
 * @param current empty if the coordinators use an external ZooKeeper, and in the greetings of other processes
 * @param retired the addresses of replaced coordinators
 * @param isConfirmed the other coordinators have admitted the sender; until then the lists may be only its command line
 */
public record CoordinatorAddresses(
        @Tag(1) List<String> current,
        @Tag(2) List<String> retired,
        @Tag(3) boolean isConfirmed) {
    public static final CoordinatorAddresses NONE = new CoordinatorAddresses(List.of(), List.of(), false);

    public boolean containsAddress(String address) {
        return current.contains(address) || retired.contains(address);
    }
}
