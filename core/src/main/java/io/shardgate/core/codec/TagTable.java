package io.shardgate.core.codec;

import java.lang.reflect.AnnotatedElement;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The components of a record, the constants of an enum or the records of a sealed interface, indexed by {@link Tag}. */
final class TagTable<T> {
    private final List<@Nullable T> valuesByTag = new ArrayList<>();

    static Tag getTag(AnnotatedElement element) {
        Tag tag = element.getAnnotation(Tag.class);
        if (tag == null || tag.value() < 1) {
            throw new IllegalArgumentException(element + " needs a positive @Tag");
        }
        return tag;
    }

    static void checkLevel(Object element, int requiredLevel, int formatLevel) {
        if (requiredLevel > formatLevel) {
            throw new IllegalStateException(
                    element + " needs formatLevel=" + requiredLevel + ", but is written at formatLevel=" + formatLevel);
        }
    }

    void addValue(AnnotatedElement element, T value) {
        int tag = getTag(element).value();
        while (valuesByTag.size() <= tag) {
            valuesByTag.add(null);
        }
        if (valuesByTag.set(tag, value) != null) {
            throw new IllegalArgumentException("tag=" + tag + " of " + element + " is not unique");
        }
    }

    @Nullable
    T findValue(int tag) {
        return tag >= 0 && tag < valuesByTag.size() ? valuesByTag.get(tag) : null;
    }
}
