package io.shardgate.testing;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Random edits of valid inputs, which depend only on the system property {@code shardgate.fuzzSeed}. */
public final class FuzzInputs {
    private static final int MAX_EDIT_COUNT = 3;

    private final SplittableRandom random = new SplittableRandom(Long.getLong("shardgate.fuzzSeed", 1));

    public static int getIterationCount(int defaultCount) {
        return Integer.getInteger("shardgate.fuzzIterations", defaultCount);
    }

    public <T> T chooseElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    /** Inserts, replaces or deletes a few characters of {@code text}. */
    public String mutateText(String text, List<String> insertions) {
        return String.join("", mutateTokens(List.of(text.split("", -1)), insertions));
    }

    /** Inserts, replaces or deletes a few of the {@code tokens}, or none. */
    public List<String> mutateTokens(List<String> tokens, List<String> insertions) {
        List<String> result = new ArrayList<>(tokens);
        for (int editCount = random.nextInt(MAX_EDIT_COUNT + 1); editCount > 0; editCount--) {
            int index = random.nextInt(result.size() + 1);
            if (index < result.size() && result.size() > 1 && random.nextInt(3) > 0) {
                result.remove(index);
            }
            if (random.nextInt(4) > 0) {
                result.add(index, chooseElement(insertions));
            }
        }
        return result;
    }
}
