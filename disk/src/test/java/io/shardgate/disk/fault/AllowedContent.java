package io.shardgate.disk.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.disk.StoreId;
import io.shardgate.disk.fault.DiskContent.LogContent;
import io.shardgate.disk.fault.DiskContent.StoreContent;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The versions of each part of a disk that a crash may leave. The first of each list is the last acknowledged one, and the
 * last is the current one.
 */
record AllowedContent(
        Map<String, List<Optional<Integer>>> stateFiles,
        List<LogContent> logs,
        Map<StoreId, List<StoreContent>> stores) {
    static AllowedContent createForEmptyDisk() {
        return createExact(new DiskContent(
                DiskContent.STATE_FILE_NAMES.stream().collect(Collectors.toMap(name -> name, _ -> Optional.empty())),
                new LogContent(1, List.of()),
                DiskContent.STORE_IDS.stream().collect(Collectors.toMap(id -> id, _ -> new StoreContent(null, 0)))));
    }

    static AllowedContent createExact(DiskContent content) {
        return new AllowedContent(
                        convertValues(content.stateFiles(), List::of),
                        List.of(content.log()),
                        convertValues(content.stores(), List::of))
                .createCopy();
    }

    AllowedContent createCopy() {
        return new AllowedContent(
                convertValues(stateFiles, ArrayList::new),
                new ArrayList<>(logs),
                convertValues(stores, ArrayList::new));
    }

    void checkContent(DiskContent actual) {
        stateFiles.forEach((name, versions) -> assertThat(actual.stateFiles().get(name))
                .as("state file=%s", name)
                .isIn(versions));
        assertThat(logs).as("the allowed versions of %s", actual.log()).anyMatch(actual.log()::endsWith);
        stores.forEach((storeId, versions) ->
                assertThat(actual.stores().get(storeId)).as("%s", storeId).isIn(versions));
    }

    private static <K, V, W> Map<K, List<W>> convertValues(Map<K, V> map, Function<V, List<W>> converter) {
        Map<K, List<W>> result = new TreeMap<>();
        map.forEach((key, value) -> result.put(key, converter.apply(value)));
        return result;
    }
}
