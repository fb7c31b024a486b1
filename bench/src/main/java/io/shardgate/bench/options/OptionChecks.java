package io.shardgate.bench.options;

/** Validates the values of options. */
final class OptionChecks {
    private OptionChecks() {}

    static void checkRange(String option, Number value, long min, long max) {
        if (!(value.doubleValue() >= (double) min && value.doubleValue() <= (double) max)) {
            throw new IllegalArgumentException(option + "=" + value + " must be between " + min + " and " + max);
        }
    }
}
