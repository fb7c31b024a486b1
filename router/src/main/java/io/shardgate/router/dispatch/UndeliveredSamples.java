package io.shardgate.router.dispatch;

import io.shardgate.core.message.SampleIds;
import io.shardgate.protocol.command.RandomFieldOptions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** Passes the sample ID of a failed draw to one equal draw, which may be its retry, and so can get the sample that a node has retained. */
final class UndeliveredSamples {
    private static final int MAX_SAMPLE_COUNT = 64;

    private record Sample(int argumentHash, long sampleId) {}

    private final RandomGenerator random;

    /** Oldest first. */
    private final List<Sample> samples = new ArrayList<>();

    UndeliveredSamples(RandomGenerator random) {
        this.random = random;
    }

    /** Returns the read ID for each attempt of {@code request}: its client's, a sample ID, or 0. */
    long assignReadId(RoutedRequest request) {
        if (request.shardRequest.readId() != 0 || request.isWrite) {
            return request.shardRequest.readId();
        }
        byte[][] arguments = request.shardRequest.command().arguments();
        if (request.sampleId == 0 && RandomFieldOptions.mayDrawSample(arguments)) {
            request.sampleId = takeSampleId(Arrays.deepHashCode(arguments));
        }
        return request.sampleId;
    }

    void recordResult(RoutedRequest request, CallResult result) {
        if (request.sampleId != 0 && result.isError()) {
            samples.add(new Sample(
                    Arrays.deepHashCode(request.shardRequest.command().arguments()), request.sampleId));
            if (samples.size() > MAX_SAMPLE_COUNT) {
                samples.removeFirst();
            }
        }
    }

    private long takeSampleId(int argumentHash) {
        for (int index = samples.size() - 1; index >= 0; index--) {
            if (samples.get(index).argumentHash() == argumentHash) {
                return samples.remove(index).sampleId();
            }
        }
        return SampleIds.createSampleId(random);
    }
}
