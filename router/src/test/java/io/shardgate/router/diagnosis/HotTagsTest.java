package io.shardgate.router.diagnosis;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.router.diagnosis.HotTags.TagLoad;
import org.junit.jupiter.api.Test;

class HotTagsTest {
    private final ClientInfo client = new ClientInfo(1, "host:1", 0);
    private final HotTags hotTags = new HotTags();

    @Test
    void findsOnePercentOfTheRequestsAmongDistinctTagsInBoundedMemory() {
        for (int index = 0; index < 100_000; index++) {
            addRead(index % 100 == 0 ? "hot" : "cold" + index, 0);
        }
        assertThat(hotTags.createReport(0).loads())
                .hasSizeLessThanOrEqualTo(HotTags.MAX_TAG_COUNT)
                .startsWith(new TagLoad("hot", 0, 1_000, 0, client));
    }

    @Test
    void countsTheCurrentAndThePreviousWindow() {
        addRead("tag", -1);
        addRead("tag", 1);
        assertThat(hotTags.createReport(2).durationNanos()).isEqualTo(HotTags.WINDOW_NANOS + 2);
        assertThat(hotTags.createReport(2).loads()).map(TagLoad::readCount).containsExactly(2L);
        assertThat(hotTags.createReport(HotTags.WINDOW_NANOS).loads())
                .map(TagLoad::readCount)
                .containsExactly(1L);
        addRead("tag", HotTags.WINDOW_NANOS);
        assertThat(hotTags.createReport(3 * HotTags.WINDOW_NANOS).loads()).isEmpty();
    }

    private void addRead(String tag, long nowNanos) {
        hotTags.addSample(new TagLoad(tag, 0, 1, 0, client), nowNanos);
    }
}
