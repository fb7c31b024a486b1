package io.shardgate.acceptance.docs;

import static io.shardgate.acceptance.fixture.RunningCommand.CHECKOUT_DIRECTORY;
import static io.shardgate.acceptance.fixture.RunningCommand.runProgram;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks that each relative link of a Markdown file names an existing file and heading. */
@Tag("quick")
class LinkTest {
    private static final String FIND_PAGES_SCRIPT = "cd \"$0\" && find . \\( -name .git -o -name target -o -name dist"
            + " -o -name node_modules \\) -prune -o -name '*.md' -print";

    @TempDir
    Path directory;

    @Test
    void checkoutHasNoBrokenLink() {
        assertThat(listBrokenLinks(CHECKOUT_DIRECTORY)).isEmpty();
    }

    @Test
    void archiveHasNoBrokenLink() {
        runProgram(CHECKOUT_DIRECTORY.resolve("bin/package"), "--directory", directory)
                .assertSuccess();
        assertThat(listBrokenLinks(directory)).isEmpty();
    }

    @Test
    void missingFilesAndHeadingsAreReported() throws IOException {
        Files.writeString(directory.resolve("README.md"), """
                # 1. A `move`'s copy

                [valid](#1-a-moves-copy) [heading](README.md#absent) [file](absent.md) ![image](absent.png)
                """);
        assertThat(listBrokenLinks(directory))
                .containsExactly("./README.md: README.md#absent", "./README.md: absent.md", "./README.md: absent.png");
    }

    private static List<String> listBrokenLinks(Path rootDirectory) {
        List<String> pagePaths = runProgram("bash", "-c", FIND_PAGES_SCRIPT, rootDirectory)
                .assertSuccess()
                .stdout()
                .lines()
                .toList();
        assertThat(pagePaths).contains("./README.md");
        return pagePaths.stream()
                .flatMap(pagePath -> MarkdownPage.parseFile(rootDirectory.resolve(pagePath)).listLinkTargets().stream()
                        .filter(target -> isBroken(rootDirectory.resolve(pagePath), URI.create(target)))
                        .map(target -> pagePath + ": " + target))
                .toList();
    }

    private static boolean isBroken(Path pageFile, URI target) {
        if (target.isAbsolute()) {
            return false;
        }
        Path targetFile = target.getPath().isEmpty() ? pageFile : pageFile.resolveSibling(target.getPath());
        return !Files.exists(targetFile)
                || (target.getFragment() != null
                        && !MarkdownPage.parseFile(targetFile).listAnchors().contains(target.getFragment()));
    }
}
