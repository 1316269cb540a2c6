package dev.insitu.protocol.codec.link;

import static dev.insitu.protocol.codec.WireException.require;

import dev.insitu.protocol.codec.coding.Coder;
import dev.insitu.protocol.codec.coding.FlagModel;
import dev.insitu.protocol.codec.coding.NumberModel;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Message.Fed;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/** Codes the feed of a standby team. Each site has odds of its own, as it has on its own link. */
final class FedModel {
  /** Further sites share their odds with these, which bounds the memory of a link. */
  private static final int MOST_MODELS = 1024;

  private final NumberModel numbers;
  private final FlagModel isRestated;
  private final Supplier<ReportsModel> newModel;
  private final Map<Integer, ReportsModel> models = new HashMap<>();
  private int seat;

  FedModel(Coder coder, RecordMeter meter, int beatMs) {
    this.numbers = new NumberModel(coder, 2);
    this.isRestated = new FlagModel(coder, 1);
    this.newModel = () -> new ReportsModel(coder, meter, beatMs, new ArrayList<>());
  }

  Fed code(Fed given) {
    Fed.Item blank = new Fed.Item(0, MessageModel.BLANK_REPORTS);
    return new Fed(numbers.list(0, given.items(), blank, this::item));
  }

  private Fed.Item item(Fed.Item given) {
    seat = (int) numbers.near(1, seat, given.seat());
    require(seat >= 0, "a seat is negative");
    ReportsModel model = models.computeIfAbsent(seat % MOST_MODELS, unused -> newModel.get());
    Message.Stretch stretch = given.stretch();
    if (isRestated.code(0, stretch instanceof Message.Restatements)) {
      return new Fed.Item(
          seat,
          model.code(
              stretch instanceof Message.Restatements restated
                  ? restated
                  : MessageModel.BLANK_RESTATEMENTS));
    }
    return new Fed.Item(seat, model.code((Message.Reports) stretch));
  }
}
