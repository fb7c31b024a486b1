package io.shardgate.router.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.testing.FakeEnvironment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SpillFilesTest {
    private static final byte[] CONTENT =
            "player-1 has 500 gold;".repeat(10_000).getBytes(ISO_8859_1);

    @Test
    void returnsEveryRangeOfItsInput() {
        SpillFiles.Spill spill = spillContent();
        Random random = new Random(1);
        for (int round = 0; round < 200; round++) {
            int offset = random.nextInt(CONTENT.length);
            int length = 1 + random.nextInt(CONTENT.length - offset);
            assertThat(spill.readBytes(offset, length)).isEqualTo(Arrays.copyOfRange(CONTENT, offset, offset + length));
        }
        spill.deleteFile();
    }

    @Test
    void encryptsEachFileWithItsOwnKey() {
        List<SpillFiles.Spill> spills = List.of(spillContent(), spillContent());

        assertThat(spills)
                .extracting("content", ByteBuffer.class)
                .doesNotHaveDuplicates()
                .allSatisfy(mappedFile -> assertThat(
                                ISO_8859_1.decode(mappedFile.duplicate()).toString())
                        .hasSize(CONTENT.length)
                        .doesNotContain("500 gold"));
        spills.forEach(SpillFiles.Spill::deleteFile);
    }

    private static SpillFiles.Spill spillContent() {
        FakeEnvironment environment = new FakeEnvironment(1);
        List<SpillFiles.Spill> spills = new ArrayList<>();
        List<ByteBuffer> ranges =
                List.of(ByteBuffer.wrap(CONTENT, 0, 7), ByteBuffer.wrap(CONTENT, 7, CONTENT.length - 7));
        new SpillFiles(16 << 20).spillRanges(environment, ranges, spill -> spills.add(spill.orElseThrow()));
        environment.advanceMillis(1);
        return spills.getFirst();
    }
}
