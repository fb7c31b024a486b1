package io.shardgate.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.coordinator.metadata.GroupRecord;
import io.shardgate.coordinator.metadata.GroupRecord.InitialExclusion;
import io.shardgate.core.message.ControlMessage.FenceReply;
import io.shardgate.core.topology.LogPosition;
import io.shardgate.core.topology.Member;
import io.shardgate.core.topology.Membership;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The group has the members a, b and c, and its last appointed term is 5. */
class AppointmentRuleTest {
    private static final long TERM = 5;
    private static final int POSITION_OF_C = 2;
    private static final GroupRecord GROUP = GroupRecord.createInitial(
                    0,
                    new Membership(
                            1, List.of(new Member("a", "a:1"), new Member("b", "b:1"), new Member("c", "c:1")), 1))
            .withAppointedTerm(TERM, 0, null);

    @Test
    void blankMemberIsNeverAppointed() {
        FenceReply blank = new FenceReply("a", 1, TERM + 1, 1, TERM, 10, true, true, 1, POSITION_OF_C);

        assertThat(listEligibleIds(blank, createUnverified("b", TERM), createUnverified("c", TERM - 1)))
                .isEmpty();
        assertThat(listEligibleIds(blank, createExcludingC("b", TERM, true), createExcludingC("c", TERM, true)))
                .containsExactly("b", "c");
    }

    @Test
    void twoBlankMembersDoNotCompleteAllThree() {
        assertThat(listEligibleIds(createBlank("a"), createUnverified("b", TERM), createBlank("c")))
                .isEmpty();
    }

    @Test
    void verifiedMemberThatExcludesAnotherIsAppointedWithASecondReplyThatIsNotBlank() {
        FenceReply holder = createExcludingC("b", TERM, true);

        assertThat(listEligibleIds(holder, createUnverified("a", TERM))).containsExactly("b");
        assertThat(listEligibleIds(holder, createUnverified("c", TERM - 1))).containsExactly("b");
        assertThat(listEligibleIds(holder, createBlank("a"))).isEmpty();
    }

    @Test
    void exclusionNeedsASecondReply() {
        assertThat(listEligibleIds(createExcludingC("b", TERM, true))).isEmpty();
    }

    @Test
    void exclusionDoesNotCountAgainstALaterLastTerm() {
        assertThat(listEligibleIds(createExcludingC("b", TERM, true), createUnverified("a", TERM + 1)))
                .isEmpty();
    }

    @Test
    void exclusionBeforeTheLastAppointedTermDoesNotCount() {
        assertThat(listEligibleIds(createExcludingC("b", TERM - 1, true), createUnverified("a", TERM - 1)))
                .isEmpty();
    }

    @Test
    void exclusionOfAnUnverifiedMemberNeedsTheOtherMemberOfItsCommitSet() {
        FenceReply holder = createExcludingC("b", TERM, false);
        FenceReply longerLog = new FenceReply("a", 1, TERM + 1, 1, TERM, 11, false, false, 1, Membership.NO_POSITION);

        assertThat(listEligibleIds(holder, createUnverified("c", TERM), createBlank("a")))
                .isEmpty();
        assertThat(listEligibleIds(holder, longerLog)).isEmpty();
        assertThat(listEligibleIds(holder, createUnverified("a", TERM))).containsExactly("b");
    }

    @Test
    void unverifiedMemberYieldsToALongerLogOfTheExcludedOne() {
        FenceReply longerLog = new FenceReply("c", 1, TERM + 1, 1, TERM, 11, false, false, 1, Membership.NO_POSITION);

        assertThat(listEligibleIds(createExcludingC("b", TERM, false), createUnverified("a", TERM), longerLog))
                .containsExactly("c");
    }

    @Test
    void excludedMemberIsNotAppointedByItsOwnExclusion() {
        assertThat(listEligibleIds(createExcludingC("c", TERM, true), createUnverified("a", TERM)))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"5,10,false,true", "5,11,false,false", "5,11,true,true", "6,11,true,false"})
    void missingEntryOfAnOldDiskCountsAsItsLogEnd(long term, long index, boolean isComplete, boolean isEligible) {
        Vote candidate = new Vote(createExcludingC("b", TERM, false), isComplete, null);
        Vote oldDisk = new Vote(createUnverified("a", TERM - 1), false, new LogPosition(term, index));

        assertThat(AppointmentRule.isEligible(candidate, List.of(candidate, oldDisk), GROUP))
                .isEqualTo(isEligible);
    }

    /** The appointee's log ended at index 10 of term 3. Index 12 of term 5 is the exclusion, and a later one a readmission. */
    @ParameterizedTest
    @CsvSource({"3,9,false", "3,10,true", "5,11,true", "5,13,false"})
    void initialExclusionCountsFromTheAppointeesLogUntilItIsLogged(long lastTerm, long lastIndex, boolean isEligible) {
        GroupRecord group =
                GROUP.withAppointedTerm(TERM, 0, new InitialExclusion(POSITION_OF_C, new LogPosition(3, 10)));
        FenceReply candidate =
                new FenceReply("b", 1, TERM + 1, 1, lastTerm, lastIndex, false, false, 1, Membership.NO_POSITION);

        assertThat(isEligible(candidate, List.of(candidate, createUnverified("a", 2)), group))
                .isEqualTo(isEligible);
        assertThat(isEligible(candidate, List.of(candidate, createUnverified("c", 2)), group))
                .isFalse();
    }

    private static boolean isEligible(FenceReply candidate, List<FenceReply> replies, GroupRecord group) {
        List<Vote> votes = replies.stream()
                .map(reply -> new Vote(reply, reply.isVerified(), null))
                .toList();
        return AppointmentRule.isEligible(votes.get(replies.indexOf(candidate)), votes, group);
    }

    private static List<String> listEligibleIds(FenceReply... replies) {
        return Stream.of(replies)
                .filter(reply -> isEligible(reply, List.of(replies), GROUP))
                .map(FenceReply::nodeId)
                .toList();
    }

    private static FenceReply createExcludingC(String nodeId, long lastTerm, boolean isVerified) {
        return new FenceReply(nodeId, 1, TERM + 1, 1, lastTerm, 10, isVerified, false, 1, POSITION_OF_C);
    }

    private static FenceReply createUnverified(String nodeId, long lastTerm) {
        return new FenceReply(nodeId, 1, TERM + 1, 1, lastTerm, 10, false, false, 1, Membership.NO_POSITION);
    }

    private static FenceReply createBlank(String nodeId) {
        return new FenceReply(nodeId, 1, TERM + 1, 1, 0, 0, false, true, 1, Membership.NO_POSITION);
    }
}
