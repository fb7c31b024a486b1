package io.shardgate.acceptance.docs;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.commonmark.node.Code;
import org.commonmark.node.FencedCodeBlock;
import org.commonmark.node.Heading;
import org.commonmark.node.Image;
import org.commonmark.node.Link;
import org.commonmark.node.Node;
import org.commonmark.node.Text;
import org.commonmark.parser.Parser;

/** A parsed Markdown file. */
record MarkdownPage(Node document) {
    static MarkdownPage parseFile(Path file) {
        try {
            return new MarkdownPage(Parser.builder().build().parse(Files.readString(file)));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    List<String> listLinkTargets() {
        return Stream.concat(
                        findNodes(Link.class).map(Link::getDestination),
                        findNodes(Image.class).map(Image::getDestination))
                .toList();
    }

    /** Returns the anchor that GitHub gives each heading. */
    List<String> listAnchors() {
        return findNodes(Heading.class)
                .map(heading ->
                        streamSubtree(heading).map(MarkdownPage::getLiteral).collect(Collectors.joining()))
                .map(title -> title.toLowerCase(Locale.ROOT)
                        .replaceAll("[^\\w -]", "")
                        .replace(' ', '-'))
                .toList();
    }

    List<String> listCodeSpans() {
        return findNodes(Code.class).map(Code::getLiteral).toList();
    }

    String joinCodeBlocks(String language) {
        return findNodes(FencedCodeBlock.class)
                .filter(block -> block.getInfo().equals(language))
                .map(FencedCodeBlock::getLiteral)
                .collect(Collectors.joining());
    }

    private <T extends Node> Stream<T> findNodes(Class<T> type) {
        return streamSubtree(document).filter(type::isInstance).map(type::cast);
    }

    private static Stream<Node> streamSubtree(Node root) {
        return Stream.concat(
                Stream.of(root),
                Stream.iterate(root.getFirstChild(), Objects::nonNull, Node::getNext)
                        .flatMap(MarkdownPage::streamSubtree));
    }

    private static String getLiteral(Node node) {
        return switch (node) {
            case Text text -> text.getLiteral();
            case Code code -> code.getLiteral();
            default -> "";
        };
    }
}
