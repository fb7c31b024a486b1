package io.shardgate.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.commands.keyspace.KeyChange;
import io.shardgate.commands.keyspace.KeyHead;
import io.shardgate.core.row.Field;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LiveTagTest {
    @ParameterizedTest
    @CsvSource({
        "sword, sword shield bow, false, shield bow",
        "shield bow, sword shield bow, true, sword shield bow",
        "bow sword, sword bow, true, sword bow",
        "sword axe bow, sword bow, false, axe"
    })
    void smallHashIsRewrittenOnlyIfItsOrderWouldDiffer(
            String presentNames, String targetNames, boolean isWhole, String changedNames) {
        KeyChange change = LiveTag.compareValues(createHash(presentNames), createHash(targetNames));

        assertThat(change).isInstanceOfSatisfying(KeyChange.HashFields.class, hash -> {
            assertThat(hash.isWhole()).isEqualTo(isWhole);
            assertThat(hash.fields().stream()
                            .map(field -> new String(field.name(), UTF_8))
                            .collect(Collectors.joining(" ")))
                    .isEqualTo(changedNames);
        });
    }

    private static KeyChange createHash(String names) {
        return new KeyChange.HashFields(
                new byte[] {'k'},
                true,
                Stream.of(names.split(" ", -1))
                        .map(name -> Field.createValue(name.getBytes(UTF_8), new byte[1]))
                        .toList(),
                KeyHead.NO_DEADLINE);
    }
}
