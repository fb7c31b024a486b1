package io.shardgate.transport;

import io.shardgate.core.topology.CoordinatorAddresses;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The coordinator addresses that a process dials. They follow the lists that the coordinators announce in their
 * handshakes. A retired address may later belong to a restored copy with the same cluster ID and secrets, so a coordinator
 * is accepted only if it also knows the other addresses. Thread-safe.
 */
public final class CoordinatorDirectory {
    private static final Logger LOGGER = LoggerFactory.getLogger(CoordinatorDirectory.class);

    /**
     * What a process knows about its coordinators.
     *
     * @param dialAddresses may include aliases from the command line
     * @param memberAddresses the advertised addresses, or an empty list before the first contact
     */
    public record Entry(List<String> dialAddresses, List<String> memberAddresses) {
        private boolean matchesCoordinator(String address, CoordinatorAddresses announced) {
            if (!memberAddresses.isEmpty()) {
                return memberAddresses.stream().allMatch(announced::containsAddress);
            }
            // A command line may have aliases, or the address of a coordinator that has yet to join.
            return !announced.containsAddress(address)
                    || 2
                                    * dialAddresses.stream()
                                            .filter(announced::containsAddress)
                                            .count()
                            >= dialAddresses.size();
        }

        private Entry applyAnnouncement(String address, CoordinatorAddresses announced) {
            Set<String> addresses = new LinkedHashSet<>(dialAddresses);
            addresses.removeAll(announced.retired());
            if (announced.containsAddress(address) || !announced.retired().isEmpty()) {
                addresses.addAll(announced.current());
            }
            return new Entry(List.copyOf(addresses), announced.current());
        }
    }

    private final Consumer<Entry> changeListener;

    /** Has two elements only until a coordinator has matched one of them. */
    private List<Entry> entries;

    /** {@code changeListener} runs on an event loop, in the order of the changes. */
    public CoordinatorDirectory(List<Entry> alternatives, Consumer<Entry> changeListener) {
        this.entries = alternatives;
        this.changeListener = changeListener;
    }

    public static CoordinatorDirectory createInMemory(List<String> addresses) {
        return new CoordinatorDirectory(List.of(new Entry(addresses, List.of())), _ -> {});
    }

    public synchronized List<String> getAddresses() {
        return entries.stream()
                .flatMap(entry -> entry.dialAddresses().stream())
                .distinct()
                .toList();
    }

    /** Records the list of the authenticated coordinator at {@code address}, or throws if it is another cluster's. */
    synchronized void acceptCoordinator(String address, CoordinatorAddresses announced) throws HandshakeException {
        if (announced.current().isEmpty()) {
            return;
        }
        Entry matching = entries.stream()
                .filter(entry -> entry.matchesCoordinator(address, announced))
                .findFirst()
                .orElseThrow(() -> new HandshakeException(
                        "it is one of the coordinators " + announced.current() + ", but expected are " + getAddresses()
                                + "; it is still joining them, or belongs to another cluster or to a copy"));
        Entry updated = matching.applyAnnouncement(address, announced);
        if (announced.isConfirmed() && !entries.equals(List.of(updated))) {
            LOGGER.info("The coordinators are {}, according to address={}", announced.current(), address);
            entries = List.of(updated);
            changeListener.accept(updated);
        }
    }
}
