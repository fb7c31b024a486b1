package io.shardgate.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetSocketAddress;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EndpointTest {
    @ParameterizedTest
    @CsvSource({
        "redis://my_host, my_host, 6379, 0, , default, false",
        "valkey://[::1]/, ::1, 6379, 0, , default, false",
        "rediss://:a+b%40@host:7/3, host, 7, 3, , a+b@, true",
        "valkeys://ann:x:y@[::1]:7, ::1, 7, 0, ann, x:y, true",
        "redis://ann@host, host, 6379, 0, ann, default, false"
    })
    void parsesEachPartOfAUrl(
            String url, String host, int port, int database, String user, String password, boolean usesTls) {
        Endpoint endpoint = Endpoint.parseUrl(url, "default", null, Duration.ZERO);

        assertThat(endpoint.settings().getRouters()).containsExactly(InetSocketAddress.createUnresolved(host, port));
        assertThat(endpoint.database()).isEqualTo(database);
        assertThat(endpoint.settings().getUser()).isEqualTo(user);
        assertThat(endpoint.settings().getPassword()).isEqualTo(password);
        assertThat(endpoint.settings().getSslContext() != null).isEqualTo(usesTls);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "redis://:secret@",
                "redis://:secret /@host",
                "redis://:secret/@host",
                "redis://:secret@host?db=1"
            })
    void errorOmitsThePassword(String url) {
        assertThatThrownBy(() -> Endpoint.parseUrl(url, null, null, Duration.ZERO))
                .hasMessageContaining("must have the form")
                .hasMessageNotContaining("secret");
    }
}
