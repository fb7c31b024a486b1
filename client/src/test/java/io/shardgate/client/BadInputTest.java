package io.shardgate.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BadInputTest {
    private static final String EMOJI = Character.toString(0x1F600);

    @ParameterizedTest
    @ValueSource(strings = {"a:7400,b:7400", " a:7400", "redis://a:7400"})
    void refusesTextThatIsNotOneAddress(String address) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new ClientSettings(List.of(address)))
                .withMessageContaining(address);
    }

    @Test
    void refusesTimeoutsOutOfRange() {
        ClientSettings settings = new ClientSettings(List.of("[::1]:7400"));

        assertThatIllegalArgumentException()
                .isThrownBy(() -> settings.setCallTimeout(ChronoUnit.FOREVER.getDuration()))
                .withMessageContaining("callTimeout");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> settings.setRouterTimeout(Duration.ZERO))
                .withMessageContaining("routerTimeout");
    }

    @Test
    void refusesUnpairedSurrogatesInArgumentsAndRequestIds() {
        assertThat(Commands.encodeText("a" + EMOJI)).hasSize(5);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Commands.getValue("a" + EMOJI.charAt(0)))
                .withMessageContaining("index=1");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Commands.incrementValue("k", 1).withRequestId(EMOJI.charAt(1) + "a"))
                .withMessageContaining("index=0");
    }

    @Test
    void explainsWhyAScanNeedsAHashTag() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Commands.scanKeys("*", "0"))
                .withMessageContaining("hash tag");
    }

    @Test
    void commandWithMoreArgumentsThanARouterParsesIsRefused() {
        byte[][] arguments = new byte[1 << 20][];
        Arrays.fill(arguments, new byte[] {'k'});
        arguments[0] = new byte[] {'D', 'E', 'L'};

        assertThatThrownBy(() -> Command.createCommand(arguments, reply -> reply.readInteger()))
                .hasMessageStartingWith("TOOLARGE request of 1048576 arguments");
    }
}
