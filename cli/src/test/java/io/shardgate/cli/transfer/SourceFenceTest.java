package io.shardgate.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SourceFenceTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
            +@all,                         true
            +@all -@scripting,             false
            +@all -eval,                   true
            +@all -eval -evalsha,          false
            +@all -@scripting +evalsha,    true
            -@all +@read,                  false
            -@all +@slow,                  true
            -@all +eval|text,              true
            """)
    void lastMatchingRuleDecidesWhetherAUserCanRunScripts(String rules, boolean isAllowed) {
        assertThat(SourceFence.allowsScripts("user game on nopass ~* &* " + rules))
                .isEqualTo(isAllowed);
    }
}
