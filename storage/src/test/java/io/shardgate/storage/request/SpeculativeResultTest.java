package io.shardgate.storage.request;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.commands.WriteResult;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SpeculativeResultTest {
    @ParameterizedTest
    @CsvSource({":7,false", "-WRONGTYPE x,false", "-TOOLARGE x,true"})
    void writeThatDependsOnItsSequenceKeepsItsTimeUnlessItHasExceededALimit(String reply, boolean expected) {
        WriteResult result = new WriteResult((reply + "\r\n").getBytes(US_ASCII), List.of(), 7, false, true);
        assertThat(new SpeculativeResult(null, result, new byte[0]).isTooLarge())
                .isEqualTo(expected);
    }
}
