package io.shardgate.commands.execution;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GlobPatternTest {
    @ParameterizedTest
    @CsvSource({
        "h[ae]llo, hallo, true", "h[ae]llo, hillo, false", "h[^e]llo, hello, false", "[z-a], m, true",
        "a\\*, a*, true", "a\\*, ab, false", "[\\]], ], true", "[ab, b, true",
        "a\\, a\\, true", "[], a, false", "*, '', true", "**, '', false"
    })
    void matchesClassesAndEscapes(String pattern, String name, boolean isMatch) {
        assertThat(matchesName(pattern, name)).isEqualTo(isMatch);
    }

    @Property(tries = 5_000, seed = "1")
    void wildcardsMatchLikeRegularExpression(
            @ForAll @Chars({'a', 'b', '*', '?'}) @StringLength(max = 8) String pattern,
            @ForAll @Chars({'a', 'b'}) @StringLength(min = 1, max = 8) String name) {
        assertThat(matchesName(pattern, name))
                .isEqualTo(name.matches(pattern.replace("?", ".").replace("*", ".*")));
    }

    @Property(tries = 2_000, seed = "1")
    void wildcardsMatchAcrossTheWordsOfTheState(
            @ForAll @IntRange(min = 55, max = 130) int prefixLength,
            @ForAll @Chars({'a', 'b', '*', '?'}) @StringLength(max = 8) String pattern,
            @ForAll @Chars({'a', 'b'}) @StringLength(min = 1, max = 8) String name) {
        String prefix = "c".repeat(prefixLength);
        assertThat(matchesName(prefix + pattern, prefix + name)).isEqualTo(matchesName(pattern, name));
    }

    /** A recursive matcher would not finish. */
    @Test
    void rejectsNameAfterManyStars() {
        assertThat(matchesName("a*".repeat(1_000) + "b", "a".repeat(4_096))).isFalse();
        assertThat(matchesName("?".repeat(8 << 20), "a".repeat(4_096))).isFalse();
    }

    private static boolean matchesName(String pattern, String name) {
        return new GlobPattern(pattern.getBytes(ISO_8859_1)).matchesName(name.getBytes(ISO_8859_1), _ -> {});
    }
}
