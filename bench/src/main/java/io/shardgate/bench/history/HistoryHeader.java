package io.shardgate.bench.history;

import io.shardgate.bench.driver.Dataset;
import io.shardgate.bench.driver.SizeRange;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** Identifies the run that a history belongs to, and its generator. */
public record HistoryHeader(
        Dataset.Parameters dataset, int shardCount, int generatorIndex, int generatorCount, int writerId) {
    public static final int MAX_GENERATOR_COUNT = 1024;

    public HistoryHeader {
        if (generatorIndex < 0 || generatorIndex >= generatorCount || generatorCount > MAX_GENERATOR_COUNT) {
            throw new IllegalArgumentException("generatorIndex=" + generatorIndex + " must be at least 0 and below"
                    + " generatorCount=" + generatorCount + ", which must not exceed " + MAX_GENERATOR_COUNT);
        }
        if (shardCount < 1 || shardCount > 16_384) {
            throw new IllegalArgumentException("shardCount=" + shardCount + " must be between 1 and 16384");
        }
    }

    static HistoryHeader readHeader(DataInput input, int version) throws IOException {
        boolean hasItemFields = version >= 3;
        boolean hasSizeRanges = version >= 4;
        Dataset.Parameters dataset = new Dataset.Parameters(
                input.readUTF(),
                input.readInt(),
                input.readInt(),
                hasSizeRanges ? readRange(input) : SizeRange.createFixed(input.readInt()),
                hasItemFields ? input.readInt() : 0,
                hasSizeRanges ? readRange(input) : SizeRange.NONE);
        return new HistoryHeader(
                dataset, input.readInt(), input.readInt(), input.readInt(), hasItemFields ? input.readInt() : 0);
    }

    void writeHeader(DataOutput output) throws IOException {
        output.writeUTF(dataset.name());
        output.writeInt(dataset.profileBytes());
        output.writeInt(dataset.itemCount());
        writeRange(dataset.saveSizes(), output);
        output.writeInt(dataset.playerBytes());
        writeRange(dataset.itemSizes(), output);
        output.writeInt(shardCount);
        output.writeInt(generatorIndex);
        output.writeInt(generatorCount);
        output.writeInt(writerId);
    }

    private static SizeRange readRange(DataInput input) throws IOException {
        return new SizeRange(input.readInt(), input.readInt());
    }

    private static void writeRange(SizeRange range, DataOutput output) throws IOException {
        output.writeInt(range.minBytes());
        output.writeInt(range.maxBytes());
    }
}
