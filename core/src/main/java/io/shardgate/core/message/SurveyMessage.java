package io.shardgate.core.message;

import io.shardgate.core.codec.Tag;
import io.shardgate.core.topology.LogPosition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Messages by which the elected coordinator learns how well the routers reach the members of a group. They use the
 * connection of the map subscription, and none is sent while every member answers promptly.
 */
public sealed interface SurveyMessage extends Message {
    /**
     * From a router.
     *
     * @param primaries those for which its requests wait, at most twice a second
     * @param lastCommit present when the connection to a primary has ended
     */
    @Tag(310)
    record PrimaryAlert(
            @Tag(1) List<SuspectedPrimary> primaries,
            @Tag(2) @Nullable ObservedCommit lastCommit) implements SurveyMessage {
        public PrimaryAlert(List<SuspectedPrimary> primaries) {
            this(primaries, null);
        }
    }

    /** Asks a router to send a request to each member of the group, and to answer with a {@link SurveyReply}. */
    @Tag(311)
    record SurveyRequest(
            @Tag(1) long surveyId,
            @Tag(2) int groupId,
            @Tag(3) long timeoutMillis) implements SurveyMessage {}

    /** Lists the members that answered within the timeout. */
    @Tag(312)
    record SurveyReply(@Tag(1) long surveyId, @Tag(2) List<MemberLatency> members) implements SurveyMessage {}

    /** To every router: the member is slower than both others, and should get no reads for {@code durationMillis}. */
    @Tag(333)
    record SlowMemberNotice(
            @Tag(1) int groupId,
            @Tag(2) String nodeId,
            @Tag(3) long durationMillis) implements SurveyMessage {}

    /** Writes have waited for {@code silenceMillis} without any message from the primary of {@code term} */
    record SuspectedPrimary(
            @Tag(1) int groupId, @Tag(2) long term, @Tag(3) long silenceMillis) {}

    /** The commit index in the last reply of the primary {@code nodeId}. */
    record ObservedCommit(
            @Tag(1) long groupIdentity,
            @Tag(2) String nodeId,
            @Tag(3) LogPosition position) {}

    record MemberLatency(@Tag(1) String nodeId, @Tag(2) long roundTripMicros) {}
}
