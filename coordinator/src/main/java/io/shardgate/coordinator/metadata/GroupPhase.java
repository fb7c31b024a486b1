package io.shardgate.coordinator.metadata;

/** A group is in exactly one phase, which decides by which rule its members join and its primary is chosen. */
public sealed interface GroupPhase {
    /** The three members have yet to be verified at once, and the first term may still create shards. */
    record Creating() implements GroupPhase {}

    /** Only a member with every committed entry is appointed. */
    record Established() implements GroupPhase {}

    /** The metadata had lost the group. No process joins and no term is allocated until the members have confirmed its list. */
    record Rebuilding() implements GroupPhase {}

    /**
     * An operator has accepted data loss, and no primary has served since.
     *
     * @param wasCreated false if the recovery has interrupted {@link Creating}
     */
    record Recovering(boolean wasCreated) implements GroupPhase {}

    default boolean canFollow(GroupPhase previous) {
        return switch (this) {
            case Creating _, Rebuilding _ -> equals(previous);
            case Established _ -> true;
            case Recovering(boolean wasCreated) ->
                !(previous instanceof Rebuilding) && wasCreated == previous.isCreated();
        };
    }

    default boolean isCreated() {
        return switch (this) {
            case Creating _ -> false;
            case Established _, Rebuilding _ -> true;
            case Recovering(boolean wasCreated) -> wasCreated;
        };
    }
}
