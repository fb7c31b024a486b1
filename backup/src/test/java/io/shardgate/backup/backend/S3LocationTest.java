package io.shardgate.backup.backend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class S3LocationTest {
    private static final Map<String, String> ENVIRONMENT =
            Map.of("AWS_ENDPOINT_URL", "http://127.0.0.1:1", "AWS_REGION", "north");

    @Test
    void parametersOverrideTheEnvironment() throws IOException {
        assertThat(S3Location.parseUrl(URI.create("s3://saves"), ENVIRONMENT))
                .isEqualTo(new S3Location(URI.create("http://127.0.0.1:1"), "north", "saves", "", null));
        assertThat(S3Location.parseUrl(
                        URI.create("s3://saves/a//b/?endpoint=https://127.0.0.1:2&region=south&credentials=/keys"),
                        ENVIRONMENT))
                .isEqualTo(
                        new S3Location(URI.create("https://127.0.0.1:2"), "south", "saves", "a/b/", Path.of("/keys")));
    }

    @ParameterizedTest
    @CsvSource({
        "s3://saves, needs ?endpoint=",
        "s3://saves?endpoint=host, needs ?endpoint=",
        "s3://saves?endpoint=https://user:secret@127.0.0.1:1, no user or password",
        "s3://key:secret@saves, without keys",
        "s3://saves?password=secret, parameter='password'"
    })
    void invalidUrlIsRefusedWithoutRepeatingASecret(String url, String expectedText) {
        assertThatThrownBy(() -> S3Location.parseUrl(URI.create(url), Map.of()))
                .hasMessageContaining(expectedText)
                .hasMessageNotContaining("secret");
    }
}
