package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.DataMessage.DataReply;
import io.shardgate.core.message.Message;
import io.shardgate.core.message.ReplicationMessage.Append;
import io.shardgate.simulator.cluster.StorageHost;
import java.util.List;
import org.junit.jupiter.api.Test;

class TradeErrorTest extends TradeFixture {
    @Test
    void errorOfAParticipantExcludesItsLaggingFollower() {
        String token = runLine("SESSION NEW TYPE " + sellerKey).getElement(0).getText();
        long sequence = RecoveryFixture.getSequence(token);
        scenario.runForMillis(100);
        StorageHost follower = scenario.getAsyncFollower(0);
        scenario.network.holdMessages(Scenario.hasType(Append.class).and(Scenario.hasReceiver(follower)));
        runLine("SET " + sellerKey + " text");
        assertThat(scenario.awaitFirst(scenario.probeRead(follower, sequence))).isInstanceOf(DataReply.class);

        String trade = "TXN 3 SET %s sword 3 HDEL %s sword".formatted(buyerKey, sellerKey);
        assertThat(runLine("SESSION " + token + " REQID a " + trade).getText())
                .matches("TXNABORT 1 WRONGTYPE .* token=\\S+");

        List<Message> answers = scenario.probeRead(follower, sequence);
        scenario.runForMillis(100);
        assertThat(answers).noneMatch(DataReply.class::isInstance);
    }
}
