package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.row.RowTables;
import io.shardgate.simulator.cluster.Reply;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands that visit many rows ignore those of a child's sibling, before and after the trim. */
class SplitCommandsTest extends SplitFixture {
    @BeforeEach
    void writeKeys() {
        for (int index = 0; index < 5; index++) {
            for (String hashTag : new String[] {LOWER_KEY, UPPER_KEY}) {
                scenario.runCommand("SESSION", "NEW", "REQID", hashTag + index, "SET", hashTag + index, "1");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eachKeyIsCountedOnce(boolean isRouterStale) {
        scenario.router.getRouter().setIgnoringMapUpdates(isRouterStale);
        scenario.completeSplit(0);
        assertThat(scenario.runCommand("DBSIZE")).hasToString("10");

        scenario.runCommand("DEL", UPPER_KEY + 0);
        assertThat(scenario.runCommand("DBSIZE")).hasToString("9");

        scenario.completeMove(UPPER_ID, 1);
        scenario.completeSplit(UPPER_ID);
        scenario.runForMillis(5_000);
        assertThat(scenario.runCommand("DBSIZE")).hasToString("9");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void erasureRemovesOnlyItsHashTagFromBothChildren(boolean precedesSplit) {
        if (precedesSplit) {
            eraseUpperTag();
        }
        scenario.completeSplit(0);
        if (!precedesSplit) {
            eraseUpperTag();
        }

        assertOnlyLowerKeysExist();
        scenario.completeMove(UPPER_ID, 1);
        scenario.runForMillis(5_000);
        assertOnlyLowerKeysExist();
        assertThat(scenario.getPrimary(0).getDisk().listRows(RowTables.PERMANENT_REQUESTS))
                .as("the request records that remain beside the lower child")
                .hasSize(5);
    }

    private void eraseUpperTag() {
        assertThat(scenario.runCommand("ERASETAG", "a")).matches(reply -> !reply.isError());
    }

    private void assertOnlyLowerKeysExist() {
        assertThat(scenario.runCommand("DBSIZE")).hasToString("5");
        assertThat(scenario.runCommand("MGET", LOWER_KEY + 0, UPPER_KEY + 0)).hasToString("[1, null]");
        assertThat(scenario.runCommand("GETREPLY", LOWER_KEY + 0, LOWER_KEY + 0))
                .hasToString("[OK]");
        assertThat(scenario.runCommand("GETREPLY", UPPER_KEY + 0, UPPER_KEY + 0))
                .matches(Reply::isNull);
    }
}
